package io.schemafence.manager.api;

import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.catalog.CatalogEvent;
import io.schemafence.repository.catalog.CatalogRecord;
import io.schemafence.repository.catalog.CatalogState;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps a delayed request from reverting a later one. Each attempt at a change names the same catalog position, and is
 * applied only if no record after that position concerns the same setting.
 */
public final class ChangePrecondition {
    /** The request header with the catalog position that a client read before its first attempt. */
    public static final String POSITION_HEADER = "Catalog-Position";

    /** Marks the request that reads this position. It is answered without a repository too, so that {@code repository adopt} can create one. */
    public static final String POSITION_QUERY_HEADER = "Catalog-Position-Query";

    private static final int MAX_RECORD_COUNT = 1000;

    private final Catalog catalog;
    private final String actor;
    private final long requestPosition;

    ChangePrecondition(Catalog catalog, ApiRequest request) {
        this.catalog = catalog;
        actor = request.actor();
        requestPosition = request.findNumericHeader(POSITION_HEADER)
                .orElseGet(() -> catalog.read().position());
    }

    /** Appends {@code event}, unless {@link #isApplied} finds it or throws. */
    void appendOnce(CatalogEvent event, Predicate<CatalogEvent> concernsSetting) {
        catalog.appendIfPresent(
                actor,
                state -> isApplied(state, concernsSetting, event::equals) ? Optional.empty() : Optional.of(event));
    }

    /**
     * Returns whether {@code state} has a record after the request's position that {@code concernsSetting}.
     *
     * @throws ApiException if the newest such record fails {@code isSameChange}, or the position is too old
     */
    boolean isApplied(
            CatalogState state, Predicate<CatalogEvent> concernsSetting, Predicate<CatalogEvent> isSameChange) {
        if (state.position() - requestPosition > MAX_RECORD_COUNT) {
            throw createRefusal("More than " + MAX_RECORD_COUNT + " catalog records were written");
        }
        for (long position = state.position(); position > requestPosition; position--) {
            CatalogRecord record = catalog.readRecord(position);
            if (concernsSetting.test(record.event())) {
                if (!isSameChange.test(record.event())) {
                    throw createRefusal(
                            "Catalog record " + position + " (" + record.event().getTypeName() + ", by "
                                    + record.header().actor() + ") was written");
                }
                return true;
            }
        }
        return false;
    }

    private static ApiException createRefusal(String cause) {
        return new ApiException(
                409,
                "superseded",
                cause
                        + " after this request was issued, so the request was not applied. Check 'schemafence audit' before repeating it");
    }
}
