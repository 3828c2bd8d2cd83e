package io.schemafence.manager.status;

import io.schemafence.manager.status.SystemStatus.Problem;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.util.List;
import java.util.Optional;

/** Finds a full S3 server by the failures of tasks, because it answers the conditional write of {@code status} with 412 as usual. */
final class FreeSpaceCheck {
    private FreeSpaceCheck() {}

    /** Returns the store's refusal for lack of space, unless {@code problems} report the repository already. */
    static Optional<StoreException> findRefusal(List<Problem> problems) {
        if (problems.stream().anyMatch(problem -> problem.code().equals("repository_unusable"))) {
            return Optional.empty();
        }
        if (hasTaskFailure(problems, StoreException.FULL_STORE_MESSAGE)) {
            return Optional.of(new StoreException(StoreErrorKind.FULL, StoreException.FULL_STORE_MESSAGE));
        }
        return hasTaskFailure(problems, "(IncompleteBody)")
                ? Optional.of(
                        new StoreException(
                                StoreErrorKind.TRANSIENT,
                                "Uploads fail with IncompleteBody. MinIO answers so if its volume is full; see 'schemafence cleanup --dry-run --json'"))
                : Optional.empty();
    }

    private static boolean hasTaskFailure(List<Problem> problems, String errorText) {
        return problems.stream()
                .anyMatch(problem -> problem.code().equals("task_failing")
                        && problem.message().contains(errorText));
    }
}
