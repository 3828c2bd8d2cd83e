package io.schemafence.manager.restore.plan;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Collects the results of a restore's checks, so that an operator sees all of them at once. Thread-safe. */
public final class Findings {
    private final Set<String> problems = new LinkedHashSet<>();
    private final Set<String> warnings = new LinkedHashSet<>();

    /** Adds a reason to refuse the restore. */
    public synchronized void addProblem(String problem) {
        problems.add(problem);
    }

    public synchronized void addWarning(String warning) {
        warnings.add(warning);
    }

    /** Adds a lack of saved data, which is only a warning if {@code request} allows that. */
    public void reportIncomplete(String description, RestoreRequest request) {
        if (request.hasOption(RestoreOption.ALLOW_INCOMPLETE)) {
            addWarning(description);
        } else {
            addProblem(description + "; --allow-incomplete restores what was saved");
        }
    }

    public synchronized List<String> getProblems() {
        return List.copyOf(problems);
    }

    public synchronized List<String> getWarnings() {
        return List.copyOf(warnings);
    }
}
