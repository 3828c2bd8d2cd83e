package io.schemafence.manager.restore.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.eventloop.EventLoop;
import io.schemafence.manager.eventloop.SystemTaskQueue;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestBudgetTest {
    @ParameterizedTest
    @CsvSource({"10, 6", "100, 1"})
    void sendsEveryRequestWithoutExceedingTheBudget(int requestMegabytes, int expectedConcurrency)
            throws InterruptedException {
        EventLoop loop = new EventLoop(new SystemTaskQueue());
        RequestBudget budget = new RequestBudget(loop);
        Queue<CompletableFuture<Integer>> runningCalls = new ArrayDeque<>();
        List<CompletableFuture<Integer>> results = Stream.generate(
                        () -> budget.sendRequest(requestMegabytes << 20, () -> {
                            CompletableFuture<Integer> call = new CompletableFuture<>();
                            runningCalls.add(call);
                            return call;
                        }))
                .limit(40)
                .toList();

        for (int index = 0; index < results.size(); index++) {
            assertThat(runningCalls).hasSize(Math.min(expectedConcurrency, results.size() - index));
            if (index % 2 == 0) {
                runningCalls.remove().complete(index);
            } else {
                runningCalls.remove().completeExceptionally(new IOException("The call failed"));
            }
            loop.runUntil(results.get(index)::isDone);
        }
    }
}
