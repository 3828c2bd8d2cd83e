package io.schemafence.repository.catalog;

import io.schemafence.protocol.input.InvalidInputException;
import io.schemafence.protocol.selection.TableSelection;
import java.time.Duration;
import java.util.List;

/**
 * The settings of continuous backup.
 *
 * @param baseAge the age at which a table's base is renewed
 * @param selections those of the schedules; empty if there is no schedule
 * @param window how long before the newest recovery point the others are retained; zero for no points
 */
public record LogPolicy(Duration baseAge, List<TableSelection> selections, Duration window) {
    public static final Duration DEFAULT_WINDOW = Duration.ofHours(24);
    public static final Duration DEFAULT_BASE_AGE = Duration.ofHours(1);

    private static final Duration MIN_WINDOW = Duration.ofSeconds(10);
    private static final Duration MAX_WINDOW = Duration.ofDays(7);
    private static final Duration MIN_BASE_AGE = Duration.ofSeconds(1);
    private static final Duration MAX_BASE_AGE = Duration.ofHours(24);

    public LogPolicy {
        if (baseAge.compareTo(MIN_BASE_AGE) < 0 || baseAge.compareTo(MAX_BASE_AGE) > 0) {
            throw new InvalidInputException("base_age must be from 1s to 24h, but is " + baseAge);
        }
        if (!window.isZero() && (window.compareTo(MIN_WINDOW) < 0 || window.compareTo(MAX_WINDOW) > 0)) {
            throw new InvalidInputException("window must be 0 or from 10s to 7d, but is " + window);
        }
        selections = selections.stream().distinct().toList();
    }

    /** Creates a policy without recovery points. */
    public LogPolicy(Duration baseAge, List<TableSelection> selections) {
        this(baseAge, selections, Duration.ZERO);
    }
}
