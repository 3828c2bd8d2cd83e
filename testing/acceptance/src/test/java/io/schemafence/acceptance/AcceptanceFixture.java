package io.schemafence.acceptance;

import io.schemafence.testkit.cluster.ClusterSettings;
import io.schemafence.testkit.cluster.SubnetReservation;
import io.schemafence.testkit.fault.TcpProxy;
import io.schemafence.testkit.process.Directories;
import io.schemafence.testkit.process.Polling;
import io.schemafence.testkit.process.Unchecked;
import io.schemafence.testkit.s3.MinioServer;
import io.schemafence.testkit.s3.S3ProxyServer;
import io.schemafence.testkit.s3.S3Server;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.BeforeTestExecutionCallback;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * Starts clusters and S3 servers for one test class, and kills them after it. Their directories are deleted unless a
 * test failed or none ran.
 *
 * <p>Declare it as a static field with {@code @RegisterExtension}. Nodes use the batch commit log without sync calls,
 * so a killed node loses no acknowledged write, and request timeouts that suit a loaded machine.
 *
 * <p>Clusters have the settings that {@code init} writes: continuous backup with recovery points. {@link SnapshotMode}
 * turns both off for one class, and {@code SCHEMAFENCE_TEST_CONTINUOUS=false} for all.
 *
 * <p>Between methods, the fixture ends the faults of the clusters and proxies that they share: pauses, message filters,
 * stopped processes, the rate limit and blocked connections. The steps of a class with {@link TestMethodOrder} may build on
 * each other's faults, so there only a failed method does that.
 */
public final class AcceptanceFixture
        implements BeforeAllCallback,
                ExecutionCondition,
                BeforeTestExecutionCallback,
                BeforeEachCallback,
                AfterAllCallback,
                TestWatcher {
    private static final NodeAdmission ADMISSION = new NodeAdmission(
            Path.of(System.getProperty("schemafence.home"), "nodes.lock"),
            Runtime.getRuntime().availableProcessors() * 3 / 2);

    private final Deque<AutoCloseable> resources = new ConcurrentLinkedDeque<>();
    private final AtomicInteger directoryCount = new AtomicInteger();
    private Path rootDirectory;
    private boolean anyTestPassed;
    private boolean anyTestFailed;
    private boolean endsFaults;
    private boolean hasTimedOut;
    private boolean hasLastMethodFailed;
    private Instant methodStart;
    private List<AutoCloseable> sharedResources;
    private List<Runnable> recoverySteps = List.of();
    private boolean continuousByDefault = !"false".equals(System.getenv("SCHEMAFENCE_TEST_CONTINUOUS"));

    /** Returns whether a cluster has continuous backup unless its test chooses a mode. */
    public boolean isContinuousByDefault() {
        return continuousByDefault;
    }

    /** Ends the faults that the running method has injected so far. */
    public void endFaults() {
        recoverySteps.forEach(Runnable::run);
    }

    /** Overrides whether the faults of a method that has passed are ended. */
    public void setEndsFaults(boolean value) {
        endsFaults = value;
    }

    /** Starts a cluster on a free subnet. Closing it early frees its memory and keeps its repository directory. */
    public TestCluster startCluster(Consumer<ClusterSettings.Builder> customizer) {
        TestCluster cluster = createCluster(customizer);
        cluster.start();
        return cluster;
    }

    /** Starts a cluster in the background, such as a restore's target while the source starts. */
    public CompletableFuture<TestCluster> startClusterAsync(Consumer<ClusterSettings.Builder> customizer) {
        TestCluster cluster = createCluster(customizer);
        return CompletableFuture.runAsync(cluster::start, task -> new Thread(task, "cluster-start").start())
                .thenApply(ignored -> cluster);
    }

    /** Configures a cluster on a free subnet without starting it. */
    public TestCluster createCluster(Consumer<ClusterSettings.Builder> customizer) {
        ClusterSettings.Builder settings = ClusterSettings.builder()
                .subnet(reserveSubnet())
                .continuousByDefault(continuousByDefault)
                .configureNodes(node -> node.skipSyncCalls()
                        .putYaml("write_request_timeout", "10s")
                        .putYaml("counter_write_request_timeout", "10s")
                        .putYaml("read_request_timeout", "10s"));
        customizer.accept(settings);
        AutoCloseable admission = Unchecked.call(
                () -> ADMISSION.admitNodes(settings.build().nodes().size()));
        return registerResource(new TestCluster(createDirectory(), settings, admission));
    }

    /** Starts S3Proxy. Use {@link S3Server#configureCluster} to point a cluster at it. */
    public S3Server startS3Proxy() {
        return startServer(new S3ProxyServer(createDirectory(), reserveSubnet() + ".1"));
    }

    /** Starts MinIO from the PATH, for tests with the tag {@code external}. */
    public S3Server startMinio() {
        return startServer(new MinioServer(createDirectory(), reserveSubnet() + ".1"));
    }

    public String reserveSubnet() {
        return registerResource(SubnetReservation.reserveSubnet()).getSubnet();
    }

    /** Returns a new empty directory. */
    public synchronized Path createDirectory() {
        if (rootDirectory == null) {
            rootDirectory = Unchecked.call(() -> Files.createTempDirectory("schemafence-it"));
            Runtime.getRuntime().addShutdownHook(new Thread(this::closeResources));
        }
        return Unchecked.call(
                () -> Files.createDirectory(rootDirectory.resolve(String.valueOf(directoryCount.incrementAndGet()))));
    }

    /** Closes {@code resource} after the test class, or when the JVM exits. */
    public <T extends AutoCloseable> T registerResource(T resource) {
        resources.push(resource);
        return resource;
    }

    @Override
    public void beforeAll(ExtensionContext context) {
        if (context.getRequiredTestClass().isAnnotationPresent(SnapshotMode.class)) {
            continuousByDefault = false;
        }
        endsFaults = !context.getRequiredTestClass().isAnnotationPresent(TestMethodOrder.class);
    }

    /** The build has failed by then, and each further method could wait as long for the same cause. */
    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
        return hasTimedOut
                ? ConditionEvaluationResult.disabled("an earlier method failed after at least " + Polling.TIMEOUT)
                : ConditionEvaluationResult.enabled(null);
    }

    @Override
    public void beforeTestExecution(ExtensionContext context) {
        recoverySteps = Stream.<Runnable>concat(
                        streamSharedResources(TcpProxy.class)
                                .filter(proxy -> !proxy.isBlocked())
                                .map(proxy -> () -> proxy.setBlocked(false)),
                        streamSharedResources(TestCluster.class)
                                .map(cluster -> FaultRecovery.recordProcesses(cluster)::endFaults))
                .toList();
    }

    @Override
    public void beforeEach(ExtensionContext context) {
        methodStart = Instant.now();
        if (sharedResources == null) {
            sharedResources = List.copyOf(resources);
        } else if (endsFaults || hasLastMethodFailed) {
            endFaults();
        }
    }

    @Override
    public void testSuccessful(ExtensionContext context) {
        anyTestPassed = true;
        hasLastMethodFailed = false;
    }

    @Override
    public void testFailed(ExtensionContext context, Throwable cause) {
        anyTestFailed = true;
        hasLastMethodFailed = true;
        hasTimedOut = methodStart.plus(Polling.TIMEOUT).isBefore(Instant.now());
    }

    @Override
    public synchronized void afterAll(ExtensionContext context) {
        closeResources();
        if (rootDirectory == null) {
            return;
        }
        if (anyTestFailed || !anyTestPassed) {
            System.err.println(
                    "Logs (*/*/output.log) of " + context.getDisplayName() + " are kept in " + rootDirectory);
        } else {
            Directories.deleteRecursively(rootDirectory);
        }
    }

    private <T> Stream<T> streamSharedResources(Class<T> type) {
        return sharedResources.stream().filter(type::isInstance).map(type::cast);
    }

    private S3Server startServer(S3Server server) {
        registerResource(server).start();
        return server;
    }

    private void closeResources() {
        for (AutoCloseable resource = resources.poll(); resource != null; resource = resources.poll()) {
            Unchecked.run(resource::close);
        }
    }
}
