package io.schemafence.agent.restore.plan;

import io.schemafence.protocol.plugin.DiskContents;
import java.util.List;

/**
 * One merge of fragments, which yields SSTables in one data directory.
 *
 * @param name equal for two tasks of a table only if they merge the same tokens of the same saved nodes
 * @param expectedBytes the estimated size of the SSTables
 */
public record ReduceTask(
        String name, List<FragmentInput> inputs, long expectedBytes, int directoryIndex, DiskContents disk) {
    public long sumInputBytes() {
        return inputs.stream().mapToLong(FragmentInput::getSize).sum();
    }
}
