package io.schemafence.agent.restore.plan;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.schemafence.protocol.format.StoredFile;
import io.schemafence.protocol.plugin.SstableComponents;
import java.util.List;
import java.util.stream.Stream;

/**
 * The work that yields at most one SSTable.
 *
 * @param copy whether the only input is downloaded and kept as it is, instead of being streamed through a merge
 * @param expectedBytes the estimated size of the SSTable
 */
public record BuildTask(boolean copy, List<TaskInput> inputs, long expectedBytes) {
    public BuildTask {
        if (inputs.isEmpty() || (copy && inputs.size() > 1)) {
            throw new IllegalArgumentException(
                    "A task with copy=" + copy + " cannot have " + inputs.size() + " inputs");
        }
        inputs = List.copyOf(inputs);
    }

    /** Returns a name that another task of the table has only if it reads the same ranges of the same data. */
    public String computeName() {
        Hasher hasher = Hashing.sha256().newHasher();
        for (TaskInput input : inputs) {
            hasher.putBytes(input.description().toByteArray());
            hasher.putBytes(input.files()
                    .getOrDefault(SstableComponents.DATA, StoredFile.getDefaultInstance())
                    .toByteArray());
        }
        return hasher.hash().toString();
    }

    public Stream<StoredFile> streamFiles() {
        return inputs.stream().flatMap(input -> input.files().values().stream());
    }
}
