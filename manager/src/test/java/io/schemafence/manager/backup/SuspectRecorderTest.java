package io.schemafence.manager.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.manager.simulation.Environment;
import io.schemafence.manager.simulation.PlantedBug;
import io.schemafence.manager.simulation.SimulatedManager;
import io.schemafence.protocol.id.BackupId;
import io.schemafence.protocol.selection.TableSelection;
import io.schemafence.repository.catalog.BackupStatus;
import io.schemafence.repository.catalog.Catalog;
import io.schemafence.repository.manifest.ReferencedObjects;
import io.schemafence.store.ForwardingObjectStore;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.ObjectStore;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SuspectRecorderTest {
    private boolean unreadable = true;

    @Test
    void suspectThatCannotBeReadIsRecordedByALaterCall() throws InterruptedException {
        try (Environment environment = new Environment(1, PlantedBug.NONE)) {
            BackupId id = new SimulatedManager(environment, BackupSettings.DEFAULT, Duration.ZERO)
                    .runBackup(TableSelection.ALL, null);
            Catalog catalog = environment.checker.openCatalog();
            String rootKey =
                    catalog.read().getBackup(id).requireResult().rootManifest().getKey();
            ObjectStore store = new ForwardingObjectStore(environment.store) {
                @Override
                public InputStream openRange(String key, long offset, long length) {
                    if (key.startsWith(rootKey)) {
                        throw unreadable
                                ? new StoreException(StoreErrorKind.LOCAL_IO, "Input/output error")
                                : new ObjectNotFoundException(key);
                    }
                    return super.openRange(key, offset, length);
                }
            };
            SuspectRecorder recorder = new SuspectRecorder(store, catalog, Runnable::run);

            recorder.recordSuspects("manager", ReferencedObjects.ofKeys(List.of(rootKey)));
            assertThat(catalog.read().getBackup(id).getStatus()).isEqualTo(BackupStatus.RESTORABLE);

            unreadable = false;
            recorder.recordSuspects("manager", new ReferencedObjects());
            assertThat(catalog.read().getBackup(id).getStatus()).isEqualTo(BackupStatus.DAMAGED);
        }
    }
}
