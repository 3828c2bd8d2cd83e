package io.schemafence.plugin.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.schemafence.plugin.schema.SchemaConverter;
import io.schemafence.protocol.format.TableBase;
import io.schemafence.protocol.log.CutRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.apache.cassandra.schema.TableId;
import org.junit.jupiter.api.Test;

class BaseVersionsTest {
    private static final int TABLE_COUNT = 3 * KnownBases.MAX_OVERLAY_SIZE;

    private final BaseVersions versions = new BaseVersions();

    @Test
    void branchingDeltasEqualPlainMaps() {
        Random random = new Random(1);
        List<Map<TableId, TableBase>> expected = new ArrayList<>(List.of(Map.of()));
        List<KnownBases> actual = new ArrayList<>(List.of(KnownBases.EMPTY));
        for (int version = 1; version < 200; version++) {
            int previous = Math.max(0, version - 1 - random.nextInt(4));
            Map<TableId, TableBase> bases = new HashMap<>(expected.get(previous));
            for (int count = random.nextInt(60); count > 0; count--) {
                bases.compute(
                        TableId.fromLong(random.nextInt(TABLE_COUNT)),
                        (id, old) -> random.nextInt(4) == 0
                                ? null
                                : TableBase.newBuilder()
                                        .setGeneration(random.nextInt(3))
                                        .build());
            }
            KnownBases registered = versions.registerBases(describeDelta(expected.get(previous), bases)
                    .setPreviousBaseVersion(previous)
                    .setBaseVersion(version)
                    .build());
            int other = Math.max(0, version - 1 - random.nextInt(8));
            var difference = Maps.difference(bases, expected.get(other));
            assertThat(registered.listChangedTables(actual.get(other)))
                    .isEqualTo(Sets.difference(
                            Sets.union(bases.keySet(), expected.get(other).keySet()),
                            difference.entriesInCommon().keySet()));
            expected.add(bases);
            actual.add(registered);
        }
        for (int version = 0; version < actual.size(); version++) {
            for (int index = 0; index < TABLE_COUNT; index++) {
                TableId tableId = TableId.fromLong(index);
                assertThat(actual.get(version).findBase(tableId))
                        .isEqualTo(Optional.ofNullable(expected.get(version).get(tableId)));
            }
        }
    }

    @Test
    void leastRecentlyUsedVersionIsRefused() {
        for (int version = 1; version <= BaseVersions.MAX_VERSION_COUNT + 1; version++) {
            versions.registerBases(
                    CutRequest.newBuilder().setBaseVersion(version).build());
        }
        assertThatThrownBy(() -> versions.registerBases(
                        CutRequest.newBuilder().setPreviousBaseVersion(1).build()))
                .hasMessageContaining("previous_base_version 1 is not registered");
    }

    private static CutRequest.Builder describeDelta(Map<TableId, TableBase> before, Map<TableId, TableBase> after) {
        CutRequest.Builder request = CutRequest.newBuilder();
        Sets.difference(before.keySet(), after.keySet())
                .forEach(tableId -> request.addRemovedTableIds(SchemaConverter.convertId(tableId)));
        Sets.difference(after.entrySet(), before.entrySet())
                .forEach(base -> request.addKnownBasesBuilder()
                        .setTableId(SchemaConverter.convertId(base.getKey()))
                        .setBase(base.getValue()));
        return request;
    }
}
