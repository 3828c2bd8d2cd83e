package io.schemafence.plugin.startup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObsoleteFilesTest {
    private static final String COMMIT = "COMMIT:[,0,0][2613697770]";
    private static final Path FORMER_DIRECTORY = Path.of("/former/shop/orders-1");
    private static final List<String> INPUT_FILES = List.of("pa-1-big-Data.db", "pa-1-big-SAI+aa+Meta.db");
    private static final List<String> OTHER_FILES = List.of("pa-10-big-Data.db", "pa-2-big-Data.db");

    @TempDir
    Path dataDirectory;

    private Path tableDirectory;

    @BeforeEach
    void createFiles() throws IOException {
        tableDirectory = Files.createDirectories(dataDirectory.resolve("shop/orders-1"));
        for (List<String> names : List.of(INPUT_FILES, OTHER_FILES)) {
            for (String name : names) {
                Files.createFile(tableDirectory.resolve(name));
            }
        }
    }

    @Test
    void movedDirectoryLosesOnlyTheInputsOfACommittedTransaction() throws IOException {
        assertThat(deleteObsoleteFiles(FORMER_DIRECTORY, COMMIT)).containsExactlyInAnyOrderElementsOf(OTHER_FILES);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "COMMIT:[,0,0][26", "ABORT:[,0,0][1]"})
    void transactionWithoutAWholeCommitRecordKeepsItsInputs(String lastRecord) throws IOException {
        assertThat(deleteObsoleteFiles(FORMER_DIRECTORY, lastRecord)).containsAll(INPUT_FILES);
    }

    @Test
    void inputInItsOwnDirectoryIsLeftToCassandraUntilItsDataFileIsGone() throws IOException {
        assertThat(deleteObsoleteFiles(tableDirectory, COMMIT)).containsAll(INPUT_FILES);

        Files.delete(tableDirectory.resolve(INPUT_FILES.get(0)));

        assertThat(deleteObsoleteFiles(tableDirectory, COMMIT)).containsExactlyInAnyOrderElementsOf(OTHER_FILES);
    }

    /** Returns the names of the remaining SSTable files. */
    private List<String> deleteObsoleteFiles(Path recordedDirectory, String lastRecord) throws IOException {
        Files.writeString(
                tableDirectory.resolve("pa_txn_compaction_1.log"),
                "ADD:[%1$s/pa-2-big-,0,8][1]\nREMOVE:[%1$s/pa-1-big-,1000,8][2]\n%2$s"
                        .formatted(recordedDirectory, lastRecord));
        ObsoleteFiles.deleteObsoleteFiles(List.of(dataDirectory));
        return List.of(tableDirectory.toFile().list((directory, name) -> name.endsWith(".db")));
    }
}
