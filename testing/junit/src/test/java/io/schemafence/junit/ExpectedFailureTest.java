package io.schemafence.junit;

import static io.schemafence.junit.ExpectedFailureExtension.requireFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    @ExpectedFailure("restored rows")
    void acceptsTheNamedAssertionFailure() {
        assertThat(List.of(1)).as("restored rows").containsExactly(1, 2);
    }

    @Test
    void rejectsATestThatPasses() {
        assertThatThrownBy(() -> requireFailure("restored rows", () -> {})).hasMessageContaining("the test passed");
    }

    @Test
    void rejectsAnotherAssertionFailure() {
        assertThatThrownBy(() -> requireFailure("restored rows", () -> fail("backup status")))
                .hasMessage("backup status");
    }

    @Test
    void rejectsAnExceptionWithTheExpectedMessage() {
        assertThatThrownBy(() -> requireFailure("restored rows", () -> {
                    throw new IOException("restored rows");
                }))
                .isInstanceOf(IOException.class);
    }

    @Test
    void rejectsABlankMessage() {
        assertThatThrownBy(() -> requireFailure(" ", () -> fail("backup status")))
                .hasMessageContaining("is blank");
    }
}
