package io.schemafence.plugin.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.schemafence.plugin.restore.SstableImport.Move;
import io.schemafence.plugin.worker.SstableName;
import io.schemafence.plugin.worker.WorkerMain;
import io.schemafence.protocol.plugin.SstableComponents;
import io.schemafence.protocol.plugin.StagedSstable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.SequenceBasedSSTableId;
import org.apache.cassandra.io.util.File;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SstableImportTest {
    @TempDir
    Path stagingDirectory;

    @TempDir
    Path tableDirectory;

    @BeforeAll
    static void initializeCassandra() {
        WorkerMain.initializeCassandra();
    }

    @ParameterizedTest
    @ValueSource(strings = {SstableComponents.DATA, SstableComponents.STATISTICS})
    void leavesNoFileInTheTableDirectoryIfAMoveFails(String missingComponent) throws IOException {
        List<Move> moves = List.of(createMove(1), createMove(2));
        Files.delete(SstableComponents.getStagedPath(moves.get(1).staged(), missingComponent));

        assertThatThrownBy(() -> SstableImport.moveSstables(moves)).isInstanceOf(NoSuchFileException.class);
        assertThat(tableDirectory).isEmptyDirectory();
    }

    private Move createMove(int sequence) throws IOException {
        StagedSstable staged = StagedSstable.newBuilder()
                .setDirectory(stagingDirectory.toString())
                .setName("oa-" + sequence + "-big")
                .putComponentSizes(SstableComponents.DATA, 0)
                .putComponentSizes(SstableComponents.STATISTICS, 0)
                .build();
        for (String component : staged.getComponentSizesMap().keySet()) {
            Files.createFile(SstableComponents.getStagedPath(staged, component));
        }
        return new Move(
                staged,
                new Descriptor(
                        SstableName.parseVersion(staged.getName()),
                        new File(tableDirectory),
                        "shop",
                        "orders",
                        new SequenceBasedSSTableId(sequence)));
    }
}
