<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.pinlog</groupId>
    <artifactId>pinlog-parent</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>pinlog-audit</artifactId>
  <description>Checks what clients observe under faults against each promise.</description>
  <dependencies>
    <dependency>
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-test-support</artifactId>
    </dependency>
    <dependency>
      <!-- Started as processes. The audit does not compile against the implementation. -->
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-cli</artifactId>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.pinlog</groupId>
      <artifactId>pinlog-transfers</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
