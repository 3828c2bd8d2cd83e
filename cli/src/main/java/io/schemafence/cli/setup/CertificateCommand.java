package io.schemafence.cli.setup;

import io.schemafence.cli.command.ExitCode;
import io.schemafence.cli.command.Subcommand;
import io.schemafence.cli.config.Configuration;
import io.schemafence.cli.output.Formats;
import io.schemafence.manager.certificate.CertificateAuthority;
import io.schemafence.protocol.input.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "certificate",
        description = "Renew the TLS certificates.",
        subcommands = CertificateCommand.RenewCertificates.class)
final class CertificateCommand {
    /** Issues both roles' certificates and returns their files. Browsers need the managers' hosts in the certificate. */
    static List<Path> issueCertificates(CertificateAuthority authority, Configuration configuration, Duration validity)
            throws IOException {
        List<String> hosts = configuration.getManagerUrls().stream()
                .map(url -> url.getHost().replaceAll("[\\[\\]]", ""))
                .distinct()
                .toList();
        Path directory = configuration.getTlsDirectory();
        return List.of(
                authority.issueAgentCertificate(directory, validity).certificate(),
                authority.issueManagerCertificate(directory, hosts, validity).certificate());
    }

    record Renewal(List<Path> certificates, Instant expiresAt) {}

    @Command(
            name = "renew",
            description = "Issue new agent and manager certificates for the same keys. Needs ca-key.pem.")
    static final class RenewCertificates extends Subcommand {
        private static final Duration MAX_VALIDITY = Duration.ofDays(10 * 365);

        @Option(names = "--validity", paramLabel = "DURATION", description = "From 1h to 10y (default: 825d).")
        Duration validity = CertificateAuthority.DEFAULT_VALIDITY;

        @Override
        public Integer call() throws IOException {
            if (validity.toHours() < 1 || validity.compareTo(MAX_VALIDITY) > 0) {
                throw new InvalidInputException(
                        "--validity must be from 1h to 10y, but is " + Formats.formatDuration(validity));
            }
            List<Path> files = issueCertificates(
                    CertificateAuthority.load(getConfiguration().getTlsDirectory()), getConfiguration(), validity);
            getOutput()
                    .printResult(
                            new Renewal(
                                    files,
                                    CertificateAuthority.readCertificate(files.get(0))
                                            .getNotAfter()
                                            .toInstant()),
                            json -> Formats.formatLines("Renewed ", json.path("certificates")) + "They are valid until "
                                    + json.path("expires_at").asText()
                                    + ". Copy them to the nodes and the other managers, which load them within a minute, without a restart.");
            return ExitCode.SUCCESS;
        }
    }
}
