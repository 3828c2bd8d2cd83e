package io.schemafence.manager.restore.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.Empty;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.schemafence.protocol.agent.NodeRestoreGrpc;
import io.schemafence.protocol.agent.RestoreEstimate;
import io.schemafence.protocol.agent.StagingPlan;
import io.schemafence.protocol.format.Annotations;
import io.schemafence.protocol.format.BlobReference;
import io.schemafence.protocol.format.TableDefinition;
import io.schemafence.protocol.id.HostId;
import io.schemafence.protocol.id.RestoreId;
import io.schemafence.protocol.id.TableId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DataLoaderTest {
    private static final int NODE_COUNT = 60;

    private final AtomicLong bytesInFlight = new AtomicLong();
    private final AtomicLong peakBytes = new AtomicLong();
    private final AtomicInteger planCount = new AtomicInteger();

    @Test
    void boundsThePlanBytesInFlight() throws IOException, InterruptedException {
        Server server = NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                .maxInboundMessageSize(32 << 20)
                .addService(new SlowAgent())
                .build()
                .start();
        ManagedChannel channel = NettyChannelBuilder.forAddress(
                        server.getListenSockets().get(0), InsecureChannelCredentials.create())
                .build();
        try {
            TableDefinition largeDefinition = TableDefinition.newBuilder()
                    .setAnnotations(Annotations.newBuilder().setComment("x".repeat(6 << 20)))
                    .build();
            DataLoader loader = new DataLoader(
                    RestoreId.generate(),
                    BlobReference.getDefaultInstance(),
                    List.of(new TableLoad(
                            largeDefinition,
                            new TableId(new UUID(0, 1)),
                            "shop",
                            "orders",
                            Map.of("class", "SimpleStrategy"))),
                    IntStream.range(0, NODE_COUNT)
                            .mapToObj(index -> new TargetNode(
                                    new HostId(new UUID(0, index)), "node" + index, () -> channel, Optional.empty()))
                            .toList());

            assertThat(loader.estimateSizes()).hasSize(NODE_COUNT);
            loader.startStaging();

            assertThat(planCount).hasValue(2 * NODE_COUNT);
            assertThat(peakBytes).hasValueLessThanOrEqualTo(RequestBudget.MAX_BYTES);
        } finally {
            channel.shutdownNow();
            server.shutdownNow();
        }
    }

    private final class SlowAgent extends NodeRestoreGrpc.NodeRestoreImplBase {
        @Override
        public void estimateRestore(StagingPlan plan, StreamObserver<RestoreEstimate> observer) {
            replyAfterDelay(plan, observer, RestoreEstimate.getDefaultInstance());
        }

        @Override
        public void stageTables(StagingPlan plan, StreamObserver<Empty> observer) {
            replyAfterDelay(plan, observer, Empty.getDefaultInstance());
        }

        private <T> void replyAfterDelay(StagingPlan plan, StreamObserver<T> observer, T reply) {
            planCount.incrementAndGet();
            peakBytes.accumulateAndGet(bytesInFlight.addAndGet(plan.getSerializedSize()), Math::max);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
            bytesInFlight.addAndGet(-plan.getSerializedSize());
            observer.onNext(reply);
            observer.onCompleted();
        }
    }
}
