package io.schemafence.manager.restore.ring;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.schemafence.protocol.fill.RingDescription;
import io.schemafence.protocol.format.TokenRange;
import io.schemafence.protocol.id.HostId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FilledRangesTest {
    private static final ByteString DISK = ByteString.copyFromUtf8("disk");

    @Test
    void namesADatacenterWithoutALocalQuorumAlthoughTheRangeHasAQuorum() {
        Ring ring = createRing(0, 1, 2, 3, 4);

        assertThat(ring.findKeyspacesWithoutQuorum(getHostIds(0, 1, 3))).isEmpty();
        assertThat(ring.findDatacentersWithoutQuorum(getHostIds(0, 1, 3))).containsExactly("west");
        assertThat(ring.findKeyspacesWithoutQuorum(getHostIds(0, 1, 5))).containsExactly("shop");
    }

    @Test
    void keyspaceWithAnAccordTableNeedsEveryReplica() {
        Ring ring = new Ring(describeRing(0, 1, 2), Set.of("shop"));

        assertThat(ring.findKeyspacesWithoutQuorum(getHostIds(0, 1, 3))).containsExactly("shop");
        assertThat(ring.findKeyspacesWithoutQuorum(getHostIds(0, 1, 2))).isEmpty();
    }

    @Test
    void copiesFromOneFilledReplicaAndPrefersTheLocalDatacenter() {
        FilledRanges filled = createState(createRing(0, 1, 2, 3, 4), 0, 1, 3);

        assertThat(findSources(filled, 4, getHostIds(0, 1, 2, 3), false)).contains(getHostIds(3));
        assertThat(findSources(filled, 4, getHostIds(1, 2), false)).contains(getHostIds(1));
        assertThat(findSources(filled, 4, getHostIds(2), false)).isEmpty();
    }

    @Test
    void copiesFromEveryFilledReplicaIfTheyDiffer() {
        FilledRanges filled = createState(createRing(0, 1, 2), 0, 1);

        assertThat(findSources(filled, 2, getHostIds(0, 1), true)).contains(getHostIds(0, 1));
        assertThat(findSources(filled, 2, getHostIds(0), true)).isEmpty();
    }

    @Test
    void copiesFromEveryReplicaOnceTheFilledOnesHaveLeft() {
        FilledRanges filled = createState(createRing(0, 1, 2), 0, 1);
        filled.updateRing(createRing(2, 3, 4));

        assertThat(filled.getPendingNodes()).isEqualTo(getHostIds(2, 3, 4));
        assertThat(findSources(filled, 2, getHostIds(3, 4), false)).contains(getHostIds(3, 4));
        assertThat(findSources(filled, 2, getHostIds(0, 1, 3), false)).isEmpty();
    }

    @Test
    void copiesNoRangeFromANodeThatIsStillGainingIt() {
        RingDescription.Builder moving = describeRing(1, 2, 3).toBuilder();
        moving.getPlacementsBuilder(0)
                .addAllRanges(describeRing(0, 1, 2).getPlacements(0).getRangesList())
                .setFutureRangeCount(1);
        FilledRanges filled = createState(new Ring(moving.build(), Set.of()), 0, 1, 3);

        assertThat(findSources(filled, 2, getHostIds(0, 1, 3), false)).contains(getHostIds(1));
        assertThat(findSources(filled, 2, getHostIds(0), false)).isEmpty();
    }

    @Test
    void copiesFromDifferingReplicasDuringADecommission() {
        RingDescription.Builder moving = describeRing(1, 2, 3).toBuilder();
        moving.getPlacementsBuilder(0)
                .addAllRanges(describeRing(0, 1, 2).getPlacements(0).getRangesList())
                .setFutureRangeCount(1);
        Ring ring = new Ring(moving.build(), Set.of());
        Set<HostId> available = getHostIds(0, 1, 3);
        assertThat(findSources(createState(ring, 1, 3), 2, available, true)).contains(getHostIds(1, 3));

        assertThat(findSources(createState(ring, 0, 1, 3), 2, available, true).orElse(Set.of()))
                .as("sources during the decommission")
                .containsAll(getHostIds(1, 3));
        assertThat(findSources(createState(ring, 0, 1), 2, available, true))
                .as("sources without a filled quorum of the present replicas")
                .isEmpty();
    }

    private static Optional<Set<HostId>> findSources(
            FilledRanges filled, int target, Set<HostId> available, boolean replicasDiffer) {
        return filled.planTransfers(getHostId(target), available, replicasDiffer).stream()
                .map(transfer -> transfer.sources().keySet())
                .findFirst();
    }

    private static FilledRanges createState(Ring ring, int... filledNodes) {
        FilledRanges filled = FilledRanges.createEmpty(ring);
        for (HostId hostId : getHostIds(filledNodes)) {
            filled.updateFingerprint(hostId, DISK);
            filled.markFilled(hostId, DISK, filled.getMissingRanges(hostId));
        }
        return filled;
    }

    private static Ring createRing(Integer... replicas) {
        return new Ring(describeRing(replicas), Set.of());
    }

    /** Returns one range with {@code replicas} among six members, of which the last three are in the west. */
    private static RingDescription describeRing(Integer... replicas) {
        RingDescription.Builder description =
                RingDescription.newBuilder().setPlacementVersion(Arrays.toString(replicas));
        IntStream.range(0, 6)
                .forEach(index -> description
                        .addMembersBuilder()
                        .setHostId(getHostId(index).toBytes())
                        .setDatacenter(index < 3 ? "east" : "west"));
        description
                .addPlacementsBuilder()
                .addKeyspaces("shop")
                .addRangesBuilder()
                .setRange(TokenRange.newBuilder().setEnd(100))
                .addAllNodeIndexes(List.of(replicas));
        return description.build();
    }

    private static Set<HostId> getHostIds(int... indexes) {
        return IntStream.of(indexes).mapToObj(FilledRangesTest::getHostId).collect(toSet());
    }

    private static HostId getHostId(int index) {
        return new HostId(new UUID(0, index));
    }
}
