package io.schemafence.manager.restore;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** A restore failed its checks. Nothing was changed. */
public final class RestoreRefusedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final ImmutableList<String> problems;

    RestoreRefusedException(List<String> problems) {
        super("The restore is refused, and nothing was changed:\n  " + String.join("\n  ", problems));
        this.problems = ImmutableList.copyOf(problems);
    }

    RestoreRefusedException(String problem) {
        this(List.of(problem));
    }

    public List<String> getProblems() {
        return problems;
    }
}
