package io.schemafence.repository.verify;

import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.TableId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A missing or corrupt object.
 *
 * @param hostId the node that wrote it; null for the root manifest and the schema
 * @param tableIds the tables whose data in it is damaged; empty for an object that is not a pack
 */
public record DamagedObject(
        String key, String detail, @Nullable HostId hostId, List<TableId> tableIds) {}
