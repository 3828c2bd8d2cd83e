package io.schemafence.manager.cluster;

import com.google.common.base.Stopwatch;
import io.schemafence.protocol.agent.NodeCatalogMarkGrpc;
import io.schemafence.protocol.agent.ReplaceCatalogMarkRequest;
import io.schemafence.protocol.agent.ReplaceCatalogMarkResponse;
import io.schemafence.protocol.error.AgentException;
import io.schemafence.repository.Repository;
import io.schemafence.repository.RepositorySettings;
import io.schemafence.repository.catalog.CatalogMarks;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;

/** Tells a bare mount point or an emptied bucket from a new repository, by the {@link CatalogMarks marks} of the seed agents and by delete markers. Thread-safe. */
public final class RepositoryCreationGuard {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    /** Agents that start together with the manager cause no failure within this time. */
    private static final Duration AGENT_START_TIMEOUT = Duration.ofSeconds(10);

    private final Set<Thread> adoptingThreads = ConcurrentHashMap.newKeySet();
    private final List<String> seeds;
    private final GrpcAgentClient agents;
    private final RepositorySettings settings;
    private final String location;

    public RepositoryCreationGuard(List<String> seeds, GrpcAgentClient agents, RepositorySettings repository) {
        this.seeds = List.copyOf(seeds);
        this.agents = agents;
        settings = repository;
        location = repository.formatLocation();
    }

    /** Throws a retryable {@link StoreException} unless an agent answers, and neither one of them nor the bucket has seen a repository at this address. */
    public void checkCreation() {
        if (adoptingThreads.contains(Thread.currentThread())) {
            return;
        }
        Stopwatch stopwatch = Stopwatch.createStarted();
        List<String> marks = readMarks();
        while (marks.isEmpty()
                && stopwatch.elapsed().compareTo(AGENT_START_TIMEOUT) < 0
                && !Thread.currentThread().isInterrupted()) {
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
            marks = readMarks();
        }
        if (marks.isEmpty()) {
            throw new StoreException(
                    StoreErrorKind.TRANSIENT,
                    "There is no repository at " + location + ". It is created once one of the agents " + seeds
                            + " confirms that the cluster has never used that address");
        }
        if (marks.stream().anyMatch(mark -> CatalogMarks.hasLocation(mark, location))
                || Repository.isDeleted(settings)) {
            throw new StoreException(
                    StoreErrorKind.TRANSIENT,
                    "The cluster's repository is missing from " + location
                            + ". Mount it, or undelete its objects. Only if it was emptied on purpose, run `schemafence repository adopt` to start a new one");
        }
    }

    /** Creates {@code repository} unless it exists, on an operator's request and whatever the agents have seen. */
    public void createRepository(Repository repository) {
        adoptingThreads.add(Thread.currentThread());
        try {
            repository.checkWritable();
        } finally {
            adoptingThreads.remove(Thread.currentThread());
        }
    }

    /** The request replaces only an empty mark, with an empty one. An agent of 0.2.0 has no mark, and refuses it. */
    private List<String> readMarks() {
        List<CompletableFuture<ReplaceCatalogMarkResponse>> calls = seeds.stream()
                .map(seed -> agents.callAgent(
                        seed,
                        NodeCatalogMarkGrpc.getReplaceCatalogMarkMethod(),
                        ReplaceCatalogMarkRequest.getDefaultInstance(),
                        CALL_TIMEOUT))
                .toList();
        List<String> marks = new ArrayList<>();
        for (CompletableFuture<ReplaceCatalogMarkResponse> call : calls) {
            try {
                marks.add(call.get().getMark());
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return List.of();
            } catch (ExecutionException e) {
                if (e.getCause() instanceof AgentException failure
                        && failure.getKind().isPermanent()) {
                    marks.add("");
                }
            }
        }
        return marks;
    }
}
