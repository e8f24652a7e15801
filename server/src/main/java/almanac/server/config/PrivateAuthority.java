package almanac.server.config;

import static java.util.Objects.requireNonNull;

import almanac.server.disk.Disk;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's own certificate authority, for operators who bring no certificates. */
public final class PrivateAuthority {
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);
    /** The longest that Apple's systems accept. */
    private static final Duration HOST_LIFE = Duration.ofDays(825);
    /** Certificates start this far in the past, for machines whose clocks are behind. */
    private static final Duration CLOCK_SLACK = Duration.ofDays(1);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path certificateFile;
    private final Path folder;
    private final Path keyInside;

    private PrivateAuthority(ClusterConfig cluster) {
        certificateFile = TlsFiles.authoritiesOf(cluster);
        folder = cluster.folder();
        keyInside = folder.resolve("tls/ca.key");
    }

    /**
     * Moves the authority's key out of a folder that is going to be copied to other machines, to beside it.
     *
     * @return where the key is, if it is at hand
     */
    public static Optional<Path> setKeyApart(ClusterConfig cluster) throws IOException {
        PrivateAuthority authority = new PrivateAuthority(cluster);
        if (Files.exists(authority.keyInside)) {
            Path beside = authority.keyBeside();
            try {
                Disk.replace(beside, Files.readString(authority.keyInside), "rw-------");
            } catch (FileSystemException e) {
                throw new IOException(
                        "can't write " + beside + ". The CA's key must not reach other machines: move "
                                + authority.keyInside + " out of the cluster's folder before you copy that",
                        e);
            }
            Files.delete(authority.keyInside);
            Disk.sync(requireNonNull(authority.keyInside.getParent()));
        }
        boolean isOwn = cluster.usesTls() && !cluster.settings().containsKey(TlsFiles.CERTIFICATE_SETTING);
        return isOwn ? Optional.of(authority.keyBeside()).filter(Files::exists) : Optional.empty();
    }

    /** Whether the cluster has an authority of its own, which was there at that time. */
    public static boolean isOlder(ClusterConfig cluster, Instant time) throws IOException {
        return cluster.usesTls()
                && cluster.settings().keySet().stream().noneMatch(name -> name.startsWith("tls_"))
                && !read(TlsFiles.authoritiesOf(cluster), X509CertificateHolder.class)
                        .getNotBefore()
                        .toInstant()
                        .plus(CLOCK_SLACK)
                        .isAfter(time);
    }

    /** Replaces the authority and the hosts' certificates. Until that is done, some host has none. */
    public static void renew(ClusterConfig cluster) throws IOException {
        for (NodeConfig node : cluster.nodes()) {
            Files.deleteIfExists(TlsFiles.of(cluster, node.host()).certificate());
        }
        Files.deleteIfExists(TlsFiles.authoritiesOf(cluster));
        issueMissing(cluster, cluster.ownHosts());
    }

    private Path keyFile() throws IOException {
        return Files.exists(keyInside) ? keyInside : keyBeside();
    }

    /** Named after the certificate, so that no other cluster's key takes its place. */
    private Path keyBeside() throws IOException {
        String serial = read(certificateFile, X509CertificateHolder.class)
                .getSerialNumber()
                .toString(36);
        return folder.resolveSibling("almanac-ca-" + serial + ".key");
    }

    /** Makes the authority if there is none. Where its key is at hand, gives a certificate to each host that has none. */
    static void issueMissing(ClusterConfig cluster, List<String> hosts) throws IOException {
        PrivateAuthority authority = new PrivateAuthority(cluster);
        try {
            if (Files.notExists(authority.certificateFile)) {
                authority.create();
            }
            for (String host : hosts) {
                TlsFiles files = TlsFiles.of(cluster, host);
                if (Files.notExists(files.certificate()) && Files.exists(authority.keyFile())) {
                    authority.issue(host, files);
                }
            }
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException(
                    "can't make a certificate under " + authority.certificateFile + ": " + e.getMessage(), e);
        }
    }

    private void create() throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPair keys = newKeys();
        X500Name name = new X500Name("CN=Almanac cluster " + Long.toHexString(RANDOM.nextLong()));
        X509v3CertificateBuilder draft = draft(name, name, keys, AUTHORITY_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        save(keys, keyInside, sign(draft, keys.getPrivate()), certificateFile);
    }

    private void issue(String host, TlsFiles files)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        X509CertificateHolder issuer = read(certificateFile, X509CertificateHolder.class);
        PrivateKey issuerKey = new JcaPEMKeyConverter().getPrivateKey(read(keyFile(), PrivateKeyInfo.class));
        String bare = host.replaceAll("[\\[\\]]", "");
        GeneralName name = new GeneralName(IPAddress.isValid(bare) ? GeneralName.iPAddress : GeneralName.dNSName, bare);
        KeyPair keys = newKeys();
        X509v3CertificateBuilder draft = draft(issuer.getSubject(), new X500Name("CN=Almanac node"), keys, HOST_LIFE)
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
        save(keys, files.key(), sign(draft, issuerKey), files.certificate());
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys, Duration life)
            throws IOException, GeneralSecurityException {
        Instant start = Instant.now().minus(CLOCK_SLACK);
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(start),
                        Date.from(start.plus(life)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static X509CertificateHolder sign(X509v3CertificateBuilder draft, PrivateKey key)
            throws OperatorCreationException {
        return draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key));
    }

    private static <T> T read(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object first = parser.readObject();
            if (!type.isInstance(first)) {
                throw new IOException(file + " is damaged. Bring it back from a copy");
            }
            return type.cast(first);
        }
    }

    /** The certificate comes last, so a pair that a crash cut short is made again. */
    private static void save(KeyPair keys, Path keyFile, X509CertificateHolder certificate, Path certificateFile)
            throws IOException {
        write(keyFile, new JcaPKCS8Generator(keys.getPrivate(), null), "rw-------");
        write(certificateFile, certificate, "rw-r--r--");
    }

    private static void write(Path file, Object content, String permissions) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter pem = new JcaPEMWriter(text)) {
            pem.writeObject(content);
        }
        Disk.replace(file, text.toString(), permissions);
    }
}
