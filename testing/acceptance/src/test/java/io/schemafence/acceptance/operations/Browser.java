package io.schemafence.acceptance.operations;

import io.schemafence.testkit.process.Polling;
import java.io.File;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Starts the Chromium and the ChromeDriver on the PATH, without any traffic of their own. */
final class Browser {
    private Browser() {}

    static ChromeDriver startChromium(Path profileDirectory) {
        ChromeOptions options = new ChromeOptions()
                .setBinary(findProgram("chromium"))
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--no-first-run",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-sync",
                        "--disable-dev-shm-usage",
                        "--window-size=1280,1300",
                        "--user-data-dir=" + profileDirectory);
        options.setAcceptInsecureCerts(true);
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        return new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(findProgram("chromedriver"))
                        .withTimeout(Polling.TIMEOUT)
                        .build(),
                options);
    }

    private static File findProgram(String name) {
        return Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(directory -> new File(directory, name))
                .filter(File::canExecute)
                .findFirst()
                .orElseThrow(() -> new IllegalStateException(name + " is not on the PATH"));
    }
}
