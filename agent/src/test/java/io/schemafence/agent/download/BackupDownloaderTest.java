package io.schemafence.agent.download;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.protocol.format.RootManifest;
import io.schemafence.protocol.selection.TableSelection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDownloaderTest {
    @Test
    void listsEachSelectedDroppedTableOnce() {
        RootManifest.Builder root = RootManifest.newBuilder();
        for (String name : List.of("orders", "carts", "orders", "excluded")) {
            root.addDroppedTablesBuilder().getTableBuilder().setKeyspace("shop").setName(name);
        }
        root.addDroppedTablesBuilder().getTableBuilder().setKeyspace("billing").setName("invoices");
        TableSelection selection = new TableSelection(List.of("shop.*"), List.of("shop.excluded"));

        assertThat(BackupDownloader.listDroppedTables(root.build(), selection))
                .containsExactly("shop.carts", "shop.orders");
    }

    @Test
    void createsOutputDirectoryWithoutAccessForOtherUsers(@TempDir Path directory) throws IOException {
        Path output = BackupDownloader.createEmptyDirectory(directory.resolve("download"));
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(output)))
                .endsWith("---");
    }
}
