package io.schemafence.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class JournalIndexTest {
    private static final String INDEX_NAME = "README.md";
    private static final Pattern ENTRY_LINK = Pattern.compile("^- \\[.+]\\((.+)\\)$", Pattern.MULTILINE);

    @Test
    void indexLinksEachFileOnce() throws IOException {
        Path directory = Path.of(System.getProperty("schemafence.checkout"), "journal");
        List<String> fileNames = MoreFiles.listFiles(directory).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> !name.equals(INDEX_NAME))
                .toList();

        assertThat(ENTRY_LINK
                        .matcher(Files.readString(directory.resolve(INDEX_NAME)))
                        .results()
                        .map(link -> link.group(1)))
                .as("the links of journal/README.md")
                .containsExactlyInAnyOrderElementsOf(fileNames);
    }
}
