package io.schemafence.manager.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenFileTest {
    @TempDir
    Path directory;

    @Test
    void storesOnlyHashAndAppliesRevocationToOtherReaders() throws IOException {
        Path file = directory.resolve("tokens");
        TokenFile reader = new TokenFile(file);
        String first = new TokenFile(file).createToken("alice", Role.ADMINISTRATOR);
        String second = new TokenFile(file).createToken("prometheus", Role.READ_ONLY);
        assertThat(file).content().doesNotContain(first, second);
        assertThat(reader.findIdentity(first)).contains(new TokenIdentity("alice", Role.ADMINISTRATOR));
        assertThat(reader.findIdentity(Files.readAllLines(file).get(0).split(" ")[2]))
                .isEmpty();

        new TokenFile(file).revokeToken("alice");
        assertThat(reader.findIdentity(first)).isEmpty();
        assertThat(reader.findIdentity(second)).contains(new TokenIdentity("prometheus", Role.READ_ONLY));
    }

    @Test
    void writesSecretForOwnerOnlyAndRefusesDuplicateName() throws IOException {
        TokenFile tokens = new TokenFile(directory.resolve("tokens"));
        tokens.createToken("alice", Role.READ_ONLY, directory.resolve("first"));
        assertThat(Files.getPosixFilePermissions(directory.resolve("first")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> tokens.createToken("alice", Role.ADMINISTRATOR, directory.resolve("second")))
                .hasMessageContaining("already exists");
        assertThat(directory.resolve("second")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "two words", "line\nbreak", "#comment"})
    void refusesNameThatWouldChangeFileStructure(String name) {
        assertThatThrownBy(() -> new TokenFile(directory.resolve("tokens")).createToken(name, Role.READ_ONLY))
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void reportsLineOfPastedSecretWithoutQuotingIt() throws IOException {
        Path file = Files.writeString(directory.resolve("tokens"), "# operators\n\nalice administrator sf_secret\n");
        assertThatThrownBy(new TokenFile(file)::listTokens)
                .hasMessageContaining("line 3")
                .hasMessageNotContaining("sf_secret");
    }

    @Test
    void updatesTargetOfSymbolicLink() throws IOException {
        Path target = directory.resolve("target");
        new TokenFile(target).createToken("alice", Role.READ_ONLY);
        Path link = Files.createSymbolicLink(directory.resolve("tokens"), target);
        new TokenFile(link).createToken("bob", Role.READ_ONLY);
        new TokenFile(link).revokeToken("alice");
        assertThat(link).isSymbolicLink();
        assertThat(new TokenFile(target).listTokens()).containsExactly(new TokenIdentity("bob", Role.READ_ONLY));
    }

    /** Needs root. */
    @Test
    @Tag("external")
    void givesLockFileTheOwnerOfTokensFile() throws IOException {
        Path file = Files.createFile(directory.resolve("tokens"));
        Files.setAttribute(file, "unix:uid", 12_345);
        new TokenFile(file).createToken("alice", Role.READ_ONLY);
        assertThat(Files.getAttribute(directory.resolve("tokens.lock"), "unix:uid"))
                .isEqualTo(12_345);
    }
}
