package io.schemafence.testkit.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The logging configuration of child JVMs, which would otherwise log at DEBUG. */
public final class LogbackFile {
    private static final String CONTENT = """
            <configuration>
              <appender name="CONSOLE" class="ch.qos.logback.core.ConsoleAppender">
                <target>System.err</target>
                <encoder><pattern>%d %-5level [%thread] %logger{0} %msg%n</pattern></encoder>
              </appender>
              <root level="INFO"><appender-ref ref="CONSOLE"/></root>
            </configuration>
            """;

    private LogbackFile() {}

    /** Writes logback.xml into {@code directory} and returns its path. */
    public static Path writeConfiguration(Path directory) throws IOException {
        return Files.writeString(directory.resolve("logback.xml"), CONTENT);
    }
}
