<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.pinlog</groupId>
  <artifactId>pinlog-parent</artifactId>
  <version>0.5.0</version>
  <packaging>pom</packaging>
  <description>A replicated event store for long-running workflows.</description>

  <modules>
    <module>api</module>
    <module>raft</module>
    <module>core</module>
    <module>storage</module>
    <module>object-store</module>
    <module>client</module>
    <module>server</module>
    <module>sdk</module>
    <module>engine</module>
    <module>testkit</module>
    <module>examples</module>
    <module>worker</module>
    <module>local-cluster</module>
    <module>importer</module>
    <module>backup</module>
    <module>cli</module>
    <module>verification/test-support</module>
    <module>verification/transfers</module>
    <module>verification/simulator</module>
    <module>verification/fuzz</module>
    <module>verification/benchmarks</module>
    <module>experiments</module>
    <module>verification/audit</module>
    <module>verification/architecture</module>
    <module>verification/system-tests</module>
  </modules>

  <properties>
    <project.build.sourceEncoding>UTF-8</project.build.sourceEncoding>
    <!-- A release is identified by its SHA-256, so JARs must be reproducible. -->
    <project.build.outputTimestamp>2027-01-01T00:00:00Z</project.build.outputTimestamp>
    <maven.compiler.release>25</maven.compiler.release>
    <skipTests>false</skipTests>
    <protobuf.version>4.36.2</protobuf.version>
    <grpc.version>1.85.1</grpc.version>
    <micrometer.version>1.18.0</micrometer.version>
    <prometheus.version>1.10.0</prometheus.version>
    <bouncycastle.version>1.87</bouncycastle.version>
    <logback.version>1.6.8</logback.version>
    <!-- FutureReturnValueIgnored flags every terminal whenComplete callback. -->
    <errorprone.options>-Xplugin:ErrorProne -XepExcludedPaths:.*/generated-sources/.* -Xep:FutureReturnValueIgnored:OFF</errorprone.options>
    <nullaway.options>-Xep:NullAway:ERROR -XepOpt:NullAway:OnlyNullMarked=true -XepOpt:NullAway:JSpecifyMode=true -Xep:RequireExplicitNullMarking:ERROR</nullaway.options>
    <lint.source.option>${errorprone.options} ${nullaway.options}</lint.source.option>
    <lint.test.option>${errorprone.options} -Xep:NullAway:OFF -Xep:RequireExplicitNullMarking:OFF</lint.test.option>
  </properties>

  <dependencyManagement>
    <dependencies>
      <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-bom</artifactId><version>${protobuf.version}</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>io.netty</groupId><artifactId>netty-bom</artifactId><version>4.2.21.Final</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>io.grpc</groupId><artifactId>grpc-bom</artifactId><version>${grpc.version}</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>com.fasterxml.jackson</groupId><artifactId>jackson-bom</artifactId><version>2.23.0</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-bom</artifactId><version>9.11.1</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>io.opentelemetry</groupId><artifactId>opentelemetry-bom</artifactId><version>1.68.0</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.junit</groupId><artifactId>junit-bom</artifactId><version>6.1.3</version><type>pom</type><scope>import</scope></dependency>
      <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.8.1</version><classifier>linux64</classifier></dependency>
      <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId><version>4.7.7</version></dependency>
      <dependency><groupId>io.micrometer</groupId><artifactId>micrometer-core</artifactId><version>${micrometer.version}</version></dependency>
      <dependency><groupId>io.micrometer</groupId><artifactId>micrometer-registry-prometheus</artifactId><version>${micrometer.version}</version></dependency>
      <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-core</artifactId><version>${prometheus.version}</version></dependency>
      <dependency><groupId>io.prometheus</groupId><artifactId>prometheus-metrics-model</artifactId><version>${prometheus.version}</version></dependency>
      <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId><version>2.2.2</version></dependency>
      <dependency><groupId>org.postgresql</groupId><artifactId>postgresql</artifactId><version>42.7.15</version></dependency>
      <dependency><groupId>at.yawk.lz4</groupId><artifactId>lz4-java</artifactId><version>1.14.1</version></dependency>
      <dependency><groupId>com.github.ben-manes.caffeine</groupId><artifactId>caffeine</artifactId><version>3.3.1</version></dependency>
      <dependency><groupId>com.github.davidmoten</groupId><artifactId>aws-lightweight-client-java</artifactId><version>0.1.24</version></dependency>
      <dependency><groupId>org.pcollections</groupId><artifactId>pcollections</artifactId><version>5.0.0</version></dependency>
      <dependency><groupId>com.auth0</groupId><artifactId>java-jwt</artifactId><version>4.6.2</version></dependency>
      <dependency><groupId>org.bouncycastle</groupId><artifactId>bcpkix-jdk18on</artifactId><version>${bouncycastle.version}</version></dependency>
      <dependency><groupId>org.bouncycastle</groupId><artifactId>bcprov-jdk18on</artifactId><version>${bouncycastle.version}</version></dependency>
      <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>2.0.20</version></dependency>
      <dependency><groupId>org.yaml</groupId><artifactId>snakeyaml</artifactId><version>2.5</version></dependency>
      <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-classic</artifactId><version>${logback.version}</version></dependency>
      <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-core</artifactId><version>${logback.version}</version></dependency>
      <dependency><groupId>com.tngtech.archunit</groupId><artifactId>archunit</artifactId><version>1.5.1</version></dependency>
      <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId><version>33.6.0-jre</version></dependency>
      <dependency><groupId>com.google.errorprone</groupId><artifactId>error_prone_annotations</artifactId><version>2.50.0</version></dependency>
      <dependency><groupId>org.checkerframework</groupId><artifactId>checker-qual</artifactId><version>3.55.1</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-api</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-raft</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-core</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-core</artifactId><version>${project.version}</version><type>test-jar</type></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-storage</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-client</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-server</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-sdk</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-engine</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-testkit</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-worker</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-local-cluster</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-object-store</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-backup</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-test-support</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-importer</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-cli</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-transfers</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-simulator</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-benchmarks</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-audit</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-examples</artifactId><version>${project.version}</version></dependency>
      <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-experiments</artifactId><version>${project.version}</version></dependency>
    </dependencies>
  </dependencyManagement>

  <dependencies>
    <dependency><groupId>org.jspecify</groupId><artifactId>jspecify</artifactId><version>1.0.1</version></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-api</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-engine</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.junit.jupiter</groupId><artifactId>junit-jupiter-params</artifactId><scope>test</scope></dependency>
    <dependency><groupId>org.assertj</groupId><artifactId>assertj-core</artifactId><version>3.27.7</version><scope>test</scope></dependency>
    <dependency><groupId>org.awaitility</groupId><artifactId>awaitility</artifactId><version>4.3.0</version><scope>test</scope></dependency>
  </dependencies>

  <build>
    <pluginManagement>
      <plugins>
        <plugin><artifactId>maven-clean-plugin</artifactId><version>3.5.0</version></plugin>
        <plugin><artifactId>maven-resources-plugin</artifactId><version>3.5.0</version></plugin>
        <plugin><artifactId>maven-jar-plugin</artifactId><version>3.5.1</version></plugin>
        <plugin><artifactId>maven-install-plugin</artifactId><version>3.1.4</version></plugin>
        <plugin><artifactId>maven-dependency-plugin</artifactId><version>3.11.0</version></plugin>
      </plugins>
    </pluginManagement>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <version>3.16.0</version>
        <configuration>
          <compilerArgs>
            <arg>-Xlint:all,-processing,-serial,-classfile,-try</arg>
            <arg>-Werror</arg>
            <arg>-XDcompilePolicy=simple</arg>
            <arg>--should-stop=ifError=FLOW</arg>
          </compilerArgs>
          <annotationProcessorPaths>
            <path><groupId>com.google.errorprone</groupId><artifactId>error_prone_core</artifactId><version>2.53.0</version></path>
            <path><groupId>com.uber.nullaway</groupId><artifactId>nullaway</artifactId><version>0.14.4</version></path>
          </annotationProcessorPaths>
        </configuration>
        <executions>
          <execution>
            <id>default-compile</id>
            <configuration>
              <compilerArgs combine.children="append">
                <arg>${lint.source.option}</arg>
              </compilerArgs>
            </configuration>
          </execution>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <compilerArgs combine.children="append">
                <arg>${lint.test.option}</arg>
              </compilerArgs>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <version>3.6.1</version>
        <configuration>
          <argLine>-Xmx2g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow</argLine>
          <failIfNoSpecifiedTests>false</failIfNoSpecifiedTests>
          <!-- One JVM for every eight cores, and at least one. -->
          <forkCount>0.125C</forkCount>
          <redirectTestOutputToFile>true</redirectTestOutputToFile>
          <systemPropertyVariables>
            <pinlog.root>${maven.multiModuleProjectDirectory}</pinlog.root>
            <pinlog.examples>${maven.multiModuleProjectDirectory}/examples/target/releases</pinlog.examples>
          </systemPropertyVariables>
        </configuration>
      </plugin>
      <!-- A module declares each dependency that it uses, and uses each one that it compiles against. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <id>check-dependencies</id>
            <phase>prepare-package</phase>
            <goals><goal>analyze-only</goal></goals>
            <configuration>
              <failOnWarning>true</failOnWarning>
              <ignoreNonCompile>true</ignoreNonCompile>
              <ignoredUnusedDeclaredDependencies>org.jspecify:jspecify,org.checkerframework:checker-qual</ignoredUnusedDeclaredDependencies>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <groupId>com.diffplug.spotless</groupId>
        <artifactId>spotless-maven-plugin</artifactId>
        <version>3.11.0</version>
        <configuration>
          <java>
            <includes><include>src/**/*.java</include></includes>
            <googleJavaFormat><version>1.36.1</version></googleJavaFormat>
          </java>
        </configuration>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <!-- Compiles without the linters' checks, for a short edit and test cycle. -->
    <profile>
      <id>quick</id>
      <properties>
        <lint.source.option>-Xlint:-processing</lint.source.option>
        <lint.test.option>-Xlint:-processing</lint.test.option>
        <mdep.analyze.skip>true</mdep.analyze.skip>
      </properties>
    </profile>
  </profiles>
</project>
