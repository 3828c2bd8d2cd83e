package io.schemafence.repository.catalog;

import java.util.List;
import java.util.Map;

/**
 * The data losses that a backup's nodes reported.
 *
 * @param keyspacesByLossId for each node's newest loss, the keyspaces in which no other replica compensates for it
 * @param unchecked whether a node without such a replica had not checked for a loss yet
 */
public record DataLosses(Map<String, List<String>> keyspacesByLossId, boolean unchecked) {
    public static final DataLosses NONE = new DataLosses(Map.of(), false);

    public DataLosses {
        keyspacesByLossId = CatalogState.copyInOrder(keyspacesByLossId);
    }
}
