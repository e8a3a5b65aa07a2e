<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pinlog</groupId>
    <artifactId>pinlog-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>pinlog-experiments</artifactId>
  <description>Designs that lost a comparison. Not on the server's class path.</description>
  <dependencies>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-api</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-core</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-core</artifactId><type>test-jar</type></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-local-cluster</artifactId></dependency>
    <dependency><groupId>io.pinlog</groupId><artifactId>pinlog-storage</artifactId></dependency>
    <dependency><groupId>ch.qos.logback</groupId><artifactId>logback-classic</artifactId><scope>runtime</scope></dependency>
    <dependency><groupId>com.google.guava</groupId><artifactId>guava</artifactId></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
    <dependency><groupId>info.picocli</groupId><artifactId>picocli</artifactId></dependency>
    <dependency><groupId>org.hdrhistogram</groupId><artifactId>HdrHistogram</artifactId></dependency>
    <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><classifier>linux64</classifier></dependency>
    <dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId></dependency>
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <phase>package</phase>
            <goals><goal>copy-dependencies</goal></goals>
            <configuration>
              <outputDirectory>${project.build.directory}/lib</outputDirectory>
              <includeScope>runtime</includeScope>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
