package io.schemafence.agent.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JavaAgentOptionTest {
    private static final String SCRIPT = "JVM_OPTS=-Xss1m\n";

    @TempDir
    Path directory;

    private JavaAgentOption option;

    @BeforeEach
    void writeScript() throws IOException {
        option = createOption("plugin.sock");
        Files.writeString(option.getScript(), SCRIPT);
    }

    @Test
    void installationReplacesTheEarlierLineAndRemovalRestoresTheScript() throws IOException {
        createOption("earlier.sock").installLine();
        assertThat(option.isInstalled()).isFalse();

        option.installLine();

        assertThat(option.isInstalled()).isTrue();
        assertThat(option.getScript()).hasContent(SCRIPT + option.formatLine());
        option.removeLine();
        assertThat(option.getScript()).hasContent(SCRIPT);
    }

    @Test
    void jarThatWouldStopTheJvmAddsNoOption() throws Exception {
        option.installLine();
        Path jar = directory.resolve("schemafence-plugin.jar");
        assertThat(evaluateScript()).as("missing jar").isEqualTo("-Xss1m");

        Files.writeString(jar, "PK, cut short");
        assertThat(evaluateScript()).as("truncated jar").isEqualTo("-Xss1m");

        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", "MissingClass");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        assertThat(evaluateScript()).as("jar without its class").isEqualTo("-Xss1m");
    }

    @Test
    void pathThatTheScriptWouldSplitAndMissingScriptAreRefused() throws IOException {
        assertThatThrownBy(createOption("two words")::installLine).hasMessageContaining("two words");
        assertThat(option.getScript()).hasContent(SCRIPT);

        Files.delete(option.getScript());
        assertThatThrownBy(option::installLine).hasMessageContaining("cassandra-env.sh is missing");
        assertThat(option.isInstalled()).isFalse();
    }

    private JavaAgentOption createOption(String socketName) {
        return new JavaAgentOption(directory.resolve("cassandra.yaml"), directory, directory.resolve(socketName));
    }

    private String evaluateScript() throws IOException, InterruptedException {
        ProcessBuilder shell = new ProcessBuilder(
                        "sh",
                        "-ec",
                        ". \"$0\"; echo \"$JVM_OPTS\"",
                        option.getScript().toString())
                .directory(directory.toFile());
        shell.environment().put("JAVA", System.getProperty("java.home") + "/bin/java");
        Process process = shell.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).isZero();
        return output.strip();
    }
}
