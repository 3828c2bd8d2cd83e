package io.schemafence.agent.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.schemafence.agent.backup.CallErrors;
import io.schemafence.protocol.error.AgentException.Kind;
import io.schemafence.store.ObjectNotFoundException;
import io.schemafence.store.StoreErrorKind;
import io.schemafence.store.StoreException;
import org.junit.jupiter.api.Test;

class SavedGrantReaderTest {
    @Test
    void reportsOnlyDamageAsRefused() {
        assertThat(getReportedKind(new StoreException(StoreErrorKind.DENIED, "HTTP 403")))
                .isEqualTo(Kind.FAILED);
        assertThat(getReportedKind(new StoreException(StoreErrorKind.TRANSIENT, "HTTP 500")))
                .isEqualTo(Kind.STORE_UNAVAILABLE);
        assertThat(getReportedKind(new ObjectNotFoundException("pack"))).isEqualTo(Kind.REFUSED);
    }

    private static Kind getReportedKind(RuntimeException failure) {
        return CallErrors.classifyFailure(SavedGrantReader.classifyFailure(failure));
    }
}
